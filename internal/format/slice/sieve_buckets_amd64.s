//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA consts<>+0(SB)/8, $0x7fffffffffffffff // all but the sign
DATA consts<>+8(SB)/8, $0x7fffffffffffffff
DATA consts<>+16(SB)/8, $0x3cf0000000000000 // 4 * Epsilon
DATA consts<>+24(SB)/8, $0x3cf0000000000000
DATA consts<>+32(SB)/8, $0 // nothing for times
DATA consts<>+40(SB)/8, $0x0170000000000000 // and Tiny for values
DATA consts<>+48(SB)/8, $0x3fd0000000000000 // 0.25
DATA consts<>+56(SB)/8, $0x3ff0000000000000 // 1
DATA consts<>+64(SB)/8, $0x3ce0000000000000 // 2^-49
DATA consts<>+72(SB)/8, $0x3fe0000000000000 // 0.5
DATA consts<>+80(SB)/8, $0x4338000000000000 // 1.5 * 2^52: adding a small integer to its bits adds it to its value
GLOBL consts<>(SB), RODATA|NOPTR, $88

// R8 is the page, R9 the guess, R10 the mark before it and SI the candidates' times. R12 is the new mark's block.

#define TO(field) (Mark__size+field)(R10)

// ESTIMATE is running.at for the share X6 of the block, and X7 is that less one. It leaves the sum and its error in x.
#define ESTIMATE(r, x) \
	MOVQ       (r+running_ends)(R8)(R12*8), AX        \
	MOVQ       (r+running_ends+8)(R8)(R12*8), DX      \
	VCVTSI2SDQ AX, X15, x                             \
	SUBQ       AX, DX                                 \
	VCVTSI2SDQ DX, X15, X1                            \
	LEAQ       (DX)(AX*2), DX                         \
	MOVQ       (r+running_ends+16)(R8)(R12*8), AX     \
	ADDQ       (r+running_ends-8)(R8)(R12*8), AX      \
	SUBQ       DX, AX                                 \
	VCVTSI2SDQ AX, X15, X2                            \
	VMULSD     consts<>+48(SB), X2, X2                \
	VMULSD     X7, X2, X2                             \
	VADDSD     X2, X1, X1                             \
	VMULSD     X6, X1, X1                             \
	VADDSD     X1, x, x                               \
	MOVQ       (r+running_misses+smalls_mask)(R8), AX \
	MOVQ       (r+running_misses+smalls_x)(R8), DX    \
	ANDQ       R12, AX                                \
	MOVL       (DX)(AX*4), AX                         \
	ADDL       $(2*1022), AX                          \
	SHLQ       $51, AX                                \
	VPINSRQ    $1, AX, x, x                           \
	VMOVDDUP   (r+running_quantum)(R8), X1            \
	VMULPD     X1, x, x

// COUNT sets AX to how many lanes of a and b are below those of Y2.
#define COUNT(a, b) \
	VPCMPGTQ  a, Y2, Y3         \
	VPCMPGTQ  b, Y2, Y4         \
	VSHUFPS   $0x88, Y4, Y3, Y3 \
	VMOVMSKPS Y3, AX            \
	POPCNTL   AX, AX

// LASTS loads the last time of each of four eights, from candidate BX on.
#define LASTS(at, x, y) \
	VMOVDQU     (at+48)(SI)(BX*8), x           \
	VMOVDQU     (at+112)(SI)(BX*8), X3         \
	VINSERTI128 $1, (at+176)(SI)(BX*8), y, y   \
	VINSERTI128 $1, (at+240)(SI)(BX*8), Y3, Y3 \
	VPUNPCKHQDQ Y3, y, y

// PASS moves an index past the candidates that are earlier than a time.
#define PASS(index, time, again) \
	VMOVQ        time, X2                    \
	VPBROADCASTQ X2, Y2                      \
again:                                       \
	COUNT((SI)(index*8), 32(SI)(index*8))    \
	ADDQ         AX, index                   \
	CMPL         AX, $8                      \
	JE           again

// X10 and X11 are the last mark's sums of times and of values, each with its error. All candidates before BX are in
// earlier blocks than the next mark's.
TEXT ·addBucketsAsm(SB), NOSPLIT, $0-72
	MOVQ    p+0(FP), R8
	MOVQ    guesses+8(FP), R9
	MOVQ    marks+16(FP), R10
	MOVQ    SievePage_T(R8), SI
	MOVQ    Mark_First(R10), BX
	VMOVUPD (Mark_T+Estimate_Sum)(R10), X10
	VMOVUPD (Mark_V+Estimate_Sum)(R10), X11
	VPXOR   X15, X15, X15
	XORL    DI, DI

bucket:
	// R11 becomes the rank in the page, R13 the block's first point, R14 its first time and R15 a time after its last.
	MOVQ       ranks+24(FP), AX
	MOVQ       (AX)(DI*8), R11
	TESTQ      R11, R11
	JS         done
	ADDQ       shift+40(FP), R11
	CMPQ       R11, limit+48(FP)
	JG         done
	MOVQ       R11, TO(Mark_Rank)
	MOVQ       R11, AX
	SUBQ       Mark_Rank(R10), AX
	CMPQ       AX, least+56(FP)
	JL         done
	VCVTSI2SDQ AX, X15, X0
	VMOVSD     X0, guess_N(R9)
	SUBQ       SievePage_first(R8), R11
	MOVBLZX    SievePage_bits(R8), CX
	LEAQ       -1(R11), R12
	SHRXQ      CX, R12, R12
	SHRXQ      CX, SievePage_n(R8), AX
	LEAQ       1(R12), R15
	CMPQ       R15, AX
	JGE        done
	SHLXQ      CX, R12, R13
	MOVQ       R11, AX
	SUBQ       R13, AX
	VCVTSI2SDQ AX, X15, X6
	VMULSD     SievePage_each(R8), X6, X6
	VSUBSD     consts<>+56(SB), X6, X7
	ESTIMATE(SievePage_values, X9)
	MOVQ       SievePage_step(R8), DX
	TESTQ      DX, DX
	JZ         uneven

	LEAQ       -1(R11), AX
	MOVQ       AX, R14
	IMULQ      R11, AX
	SHRQ       $1, AX
	VCVTSI2SDQ AX, X15, X8
	VCVTSI2SDQ DX, X15, X1
	VMULSD     X1, X8, X8
	VMULSD     consts<>+64(SB), X8, X1
	VUNPCKLPD  X1, X8, X8
	MOVQ       SievePage_start(R8), AX
	IMULQ      DX, R14
	LEAQ       1(AX)(R14*1), R11 // now a time after the point before the mark
	SHLXQ      CX, R15, R15
	IMULQ      DX, R15
	ADDQ       AX, R15
	IMULQ      DX, R13
	LEAQ       (AX)(R13*1), R14
	JMP        find

uneven:
	ESTIMATE(SievePage_times, X8)
	MOVQ SievePage_firsts(R8)(R12*8), R14
	MOVQ (SievePage_firsts+8)(R8)(R12*8), R15
	SUBQ R13, R11                             // now the rank in the block
	MOVQ R15, R13
	SUBQ R14, R13
	MOVQ R13, AX
	SHRQ $51, AX
	JNZ  done

find:
	VMOVQ        R14, X2
	VPBROADCASTQ X2, Y2

eights:
	LASTS(0, X0, Y0)
	LASTS(256, X1, Y1)
	COUNT(Y0, Y1)
	LEAQ (BX)(AX*8), BX
	CMPL AX, $8
	JE   eights
	COUNT((SI)(BX*8), 32(SI)(BX*8))
	LEAQ (BX)(AX*1), DX
	MOVQ DX, TO(Mark_First)
	MOVQ DX, R14
	VMOVDQA Y2, Y5
	PASS(R14, R15, toEnd)
	CMPQ SievePage_step(R8), $0
	JE   places
	PASS(DX, R11, toNext)

placed:
	MOVQ    DX, TO(Mark_Next)
	MOVQ    R14, TO(Mark_End)
	MOVQ    R12, TO(Mark_Block)
	MOVQ    SievePage_index(R8), AX
	MOVQ    AX, TO(Mark_Page)
	MOVQ    $0, TO(Mark_Doubt)
	MOVB    $0, TO(Mark_Timed)
	VMOVUPD X8, TO(Mark_T+Estimate_Sum)
	VMOVUPD X9, TO(Mark_V+Estimate_Sum)

	ANDL      $1, AX
	MOVQ      AX, guess_List(R9)
	MOVQ      DX, guess_To(R9)
	MOVQ      R14, guess_End(R9)
	MOVQ      Mark_First(R10), DX
	MOVQ      DX, guess_First(R9)
	MOVQ      Mark_Next(R10), DX
	MOVQ      DX, guess_From(R9)
	MOVQ      Mark_Block(R10), DX
	SHRQ      $const_groupBits, DX
	SHRQ      $const_groupBits, R12
	SUBQ      DX, R12
	INCQ      R12
	MOVQ      R12, guess_Ranges(R9)
	SHLL      $(const_blockBits-const_groupBits), AX
	ADDQ      AX, DX
	MOVQ      DX, guess_Range(R9)
	MOVQ      SievePage_start(R8), AX
	MOVQ      AX, guess_OriginT(R9)
	MOVQ      SievePage_base(R8), AX
	MOVQ      AX, guess_OriginV(R9)
	VUNPCKLPD X9, X8, X0
	VUNPCKLPD X11, X10, X1
	VSUBPD    X1, X0, X0
	VMOVUPD   X0, guess_SumT(R9)
	VUNPCKHPD X9, X8, X1
	VUNPCKHPD X11, X10, X2
	VADDPD    X2, X1, X1
	VANDPD    consts<>+0(SB), X0, X0
	VMULPD    consts<>+16(SB), X0, X0
	VADDPD    X0, X1, X1
	VADDPD    consts<>+32(SB), X1, X1
	VMOVUPD   X1, guess_ErrT(R9)

	VMOVAPD X8, X10
	VMOVAPD X9, X11
	ADDQ    $guess__size, R9
	ADDQ    $Mark__size, R10
	INCQ    DI
	CMPQ    DI, n+32(FP)
	JL      bucket

done:
	MOVQ DI, made+64(FP)
	VZEROUPPER
	RET

	// As markRank does, this counts the block's candidates whose indexes are before the mark, four at a time.
places:
	MOVL         $1, AX
	SHLXQ        CX, AX, AX
	VCVTSI2SDQ   AX, X15, X0
	VCVTSI2SDQ   R13, X15, X1
	VDIVSD       X1, X0, X0
	VBROADCASTSD X0, Y0
	VBROADCASTSD consts<>+72(SB), Y1
	VBROADCASTSD consts<>+80(SB), Y4
	VPSUBQ       Y5, Y4, Y5
	VMOVD        R11, X3
	VPBROADCASTD X3, X3
	MOVQ         (SievePage_places+smalls_x)(R8), R13

fours:
	VPADDQ      (SI)(DX*8), Y5, Y2
	VSUBPD      Y4, Y2, Y2
	VMULPD      Y0, Y2, Y2
	VADDPD      Y1, Y2, Y2
	VCVTTPD2DQY Y2, X2
	MOVQ        (SievePage_places+smalls_mask)(R8), AX
	ANDQ        DX, AX
	VPADDD      (R13)(AX*4), X2, X2
	VPCMPGTD    X2, X3, X2
	VMOVMSKPS   X2, AX
	NOTL        AX
	TZCNTL      AX, AX
	MOVQ        R14, CX
	SUBQ        DX, CX
	CMPQ        AX, CX
	CMOVQGT     CX, AX
	ADDQ        AX, DX
	CMPL        AX, $4
	JE          fours
	JMP         placed
