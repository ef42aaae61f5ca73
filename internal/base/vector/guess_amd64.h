// Both forms of Guesses.Run keep the chain in R8, the bucket in R9, the count of guesses in R10 and the anchor's time in R13.

#define NEXT(field) (Guess__size+field)(R9)

// POINTS sets SI and DI to the bucket's points, as it does R11 and R14, CX to their number, and R15 to their reach.
#define POINTS \
	IMUL3Q  $List__size, Guess_List(R9), AX      \
	MOVQ    (Guesses_Lists+List_T)(R8)(AX*1), SI \
	MOVQ    (Guesses_Lists+List_V)(R8)(AX*1), DI \
	MOVQ    Guess_First(R9), AX                  \
	MOVQ    Guess_End(R9), CX                    \
	SUBQ    AX, CX                               \
	LEAQ    (SI)(AX*8), SI                       \
	LEAQ    (DI)(AX*8), DI                       \
	MOVQ    SI, R11                              \
	MOVQ    DI, R14                              \
	MOVQ    -8(SI)(CX*8), R15                    \
	SUBQ    R13, R15                             \
	SUBQ    (SI), R13                            \
	CMPQ    R15, R13                             \
	CMOVQLT R13, R15

// PROVE sets all of the bucket's results. It takes the run and the rise in X4 and X5, the two best keys in X10 and X11, the
// pick's place in AX and the reach in R15. It leaves the pick's index in AX, and its time in R13.
#define PROVE \
	ORQ          $1, R15                         \
	MOVQ         (R11)(AX*8), R13                \
	MOVQ         (R14)(AX*8), DX                 \
	ADDQ         Guess_First(R9), AX             \
	MOVQ         AX, Guess_Pick(R9)              \
	MOVQ         R13, Guess_PickT(R9)            \
	MOVQ         DX, Guess_PickV(R9)             \
	VUNPCKLPD    X5, X4, X0                      \
	VMOVUPD      X0, Guess_Run(R9)               \
	VANDPD       ·proofConsts+0(SB), X0, X0      \
	VMULPD       ·proofConsts+16(SB), X0, X0     \
	VADDPD       NEXT(Guess_ErrT), X0, X0        \
	VSUBSD       X0, X4, X1                      \
	VADDSD       X1, X1, X2                      \
	VUCOMISD     NEXT(Guess_N), X2               \
	JCS          vague                           \
	VDIVSD       X4, X5, X5                      \
	VMOVSD       ·proofConsts+32(SB), X2         \
	VDIVSD       X1, X2, X1                      \
	VANDPD       ·proofConsts+0(SB), X5, X2      \
	VMULSD       X0, X2, X12                     \
	VPERMILPD    $1, X0, X0                      \
	VADDSD       X12, X0, X0                     \
	VMULSD       X1, X0, X0                      \
	VMULSD       ·proofConsts+16(SB), X2, X1     \
	VADDSD       X1, X0, X0                      \
	VMOVSD       X5, Guess_Slope(R9)             \
	VMOVSD       X0, Guess_Doubt(R9)             \
	MOVW         $0, Guess_Serves(R9)            \
	VUCOMISD     ·proofConsts+104(SB), X0        \
	JEQ          proved                          \
	VCVTSI2SDQ   R15, X4, X1                     \
	VMULSD       X0, X1, X1                      \
	VADDSD       ·proofConsts+40(SB), X1, X1     \
	VMULSD       ·proofConsts+48(SB), X4, X4     \
	VMULSD       X4, X1, X1                      \
	VMULSD       ·proofConsts+56(SB), X10, X10   \
	VSUBSD       X11, X10, X10                   \
	VUCOMISD     X1, X10                         \
	SETHI        Guess_Leads(R9)                 \
	VADDSD       X0, X2, X2                      \
	VMULSD       ·proofConsts+64(SB), X2, X2     \
	VADDSD       X0, X2, X2                      \
	VADDSD       ·proofConsts+72(SB), X2, X2     \
	VMOVDDUP     X2, X2                          \
	VMOVDDUP     X5, X5                          \
	VADDSUBPD    X2, X5, X5                      \
	VMULPD       ·proofConsts+80(SB), X5, X5     \
	VCVTPD2PSX   X5, X5                          \
	VBROADCASTSD X5, Y5                          \
	MOVQ         Guess_Range(R9), DX             \
	VMOVDQU      Guesses_Slopes(R8)(DX*4), Y0    \
	VPSLLD       $16, Y0, Y1                     \
	VPAND        ·proofConsts+112(SB), Y0, Y0    \
	VMOVSLDUP    Y5, Y2                          \
	VMOVSHDUP    Y5, Y5                          \
	VCMPPS       $0x12, Y2, Y1, Y1               \
	VCMPPS       $0x12, Y0, Y5, Y0               \
	VANDPS       Y0, Y1, Y0                      \
	VMOVMSKPS    Y0, DX                          \
	NOTL         DX                              \
	TZCNTL       DX, DX                          \
	CMPQ         DX, Guess_Ranges(R9)            \
	SETGE        Guess_Serves(R9)                \
proved:

// GO_ON ends the loop, and has the code that PROVE leaves out of it.
#define GO_ON \
	INCQ    R10                       \
	CMPQ    AX, Guess_From(R9)        \
	JL      done                      \
	CMPQ    AX, Guess_To(R9)          \
	JGE     done                      \
	ADDQ    $Guess__size, R9          \
	CMPQ    R10, R12                  \
	JL      bucket                    \
	JMP     done                      \
vague:                                \
	VMOVUPD ·proofConsts+96(SB), X0   \
	VMOVUPD X0, Guess_Slope(R9)       \
	MOVW    $0, Guess_Serves(R9)      \
	JMP     proved                    \
done:                                 \
	VZEROUPPER
