//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// PICK sets z to the words of Z0, Z1 and Z2 that index names. The lanes in k are those that come from Z2.
#define PICK(index, k, z) \
	VMOVDQA64 index, z \
	VPERMI2D  Z1, Z0, z \
	VPERMD    Z2, index, k, z

// RUNNING stores the running sums of z, which go on from those in carry.
#define RUNNING(z, carry, field) \
	VALIGNQ $7, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VALIGNQ $6, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VALIGNQ $4, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VADDPD  carry, z, z    \
	VMOVUPD z, (field+8)(DI)(AX*8) \
	VPERMPD z, Z19, carry

TEXT ·index512(SB), NOSPLIT, $0-17
	MOVQ         x+0(FP), DI
	MOVQ         nodes+8(FP), SI
	VMOVDQU64    ·nodeWords+0(SB), Z16
	VMOVDQU64    ·nodeWords+64(SB), Z17
	VMOVDQU64    ·nodeWords+128(SB), Z18
	MOVL         $7, AX
	VPBROADCASTQ AX, Z19
	MOVL         $0xc000, AX
	KMOVW        AX, K1
	MOVL         $0xc0c0, AX
	KMOVW        AX, K2
	KXORB        K4, K4, K4
	VPXOR        X8, X8, X8    // the sum of values
	VPXOR        X9, X9, X9    // of times
	VPXOR        X10, X10, X10 // the last ends
	VPXOR        X11, X11, X11 // slack
	VPXOR        X12, X12, X12 // largest
	VPXOR        X14, X14, X14
	XORL         AX, AX

eight:
	VMOVDQU64     (SI), Z0
	VMOVDQU64     64(SI), Z1
	VMOVDQU64     128(SI), Z2
	PICK(Z16, K1, Z3)
	PICK(Z17, K2, Z4)
	PICK(Z18, K2, Z5)
	VPSLLQ        $1, Z3, Z6
	VPMAXUQ       Z6, Z12, Z12
	VPMAXUW       Y5, Y11, Y11
	VEXTRACTI64X4 $1, Z4, Y5
	VPSRLD        $16, Y5, Y5
	VALIGND       $7, Y10, Y5, Y6
	VPCMPD        $2, Y6, Y5, K3
	KORB          K3, K4, K4
	VMOVDQA       Y5, Y10
	VPMOVDW       Y5, X5
	VMOVDQU       X5, (NodeIndex_Starts+2)(DI)(AX*2)
	VCVTPS2PD     Y4, Z4
	RUNNING(Z3, Z8, NodeIndex_SumV)
	RUNNING(Z4, Z9, NodeIndex_SumT)
	ADDQ          $(8*const_NodeSize), SI
	ADDQ          $8, AX
	CMPQ          AX, $const_PageNodes
	JL            eight

	VEXTRACTI64X4 $1, Z12, Y0
	VPMAXUQ       Y0, Y12, Y12
	VEXTRACTI128  $1, Y12, X0
	VPMAXUQ       X0, X12, X12
	VPSHUFD       $0x4e, X12, X0
	VPMAXUQ       X0, X12, X12
	VPSRLQ        $1, X12, X12
	VMOVQ         X12, NodeIndex_Largest(DI)
	VEXTRACTI128  $1, Y11, X0
	VPMAXUW       X0, X11, X11
	VPSHUFD       $0x4e, X11, X0
	VPMAXUW       X0, X11, X11
	VPSHUFD       $0xb1, X11, X0
	VPMAXUW       X0, X11, X11
	VMOVD         X11, AX
	MOVW          AX, NodeIndex_Slack(DI)
	KORTESTB      K4, K4
	SETEQ         ret+16(FP)
	VZEROUPPER
	RET

// FOUR_NODES loads sixteen bytes from an offset in each of four nodes: the even ones into a, and the odd ones into b.
#define FOUR_NODES(at, xa, a, xb, b) \
	VMOVDQU     (at)(SI), xa                          \
	VMOVDQU     (at+const_NodeSize)(SI), xb           \
	VINSERTI128 $1, (at+2*const_NodeSize)(SI), a, a \
	VINSERTI128 $1, (at+3*const_NodeSize)(SI), b, b

// RUNNING256 is RUNNING for four sums.
#define RUNNING256(y, carry, field) \
	VPSLLDQ    $8, y, Y0              \
	VADDPD     Y0, y, y               \
	VPERMILPD  $15, y, Y0             \
	VPERM2F128 $0x08, Y0, Y0, Y0      \
	VADDPD     Y0, y, y               \
	VPERMPD    $0xff, y, Y0           \
	VADDPD     carry, y, y            \
	VADDPD     Y0, carry, carry       \
	VMOVUPD    y, (field+8)(DI)(AX*8)

// Y8 and Y9 are the sums so far, and X10 the last ends. X13 stays negative while the ends rise.
TEXT ·index256(SB), NOSPLIT, $0-17
	MOVQ         x+0(FP), DI
	MOVQ         nodes+8(FP), SI
	VBROADCASTSD ·consts+8(SB), Y14
	VPXOR        X8, X8, X8
	VPXOR        X9, X9, X9
	VPXOR        X10, X10, X10
	VPXOR        X11, X11, X11 // slack
	VPXOR        X12, X12, X12 // largest
	VPCMPEQD     X13, X13, X13
	XORL         AX, AX

four:
	FOUR_NODES(0, X1, Y1, X2, Y2)
	VPUNPCKLQDQ  Y2, Y1, Y3
	VPUNPCKHQDQ  Y2, Y1, Y4
	VANDPD       Y14, Y3, Y0
	VMAXPD       Y0, Y12, Y12
	VPMAXUW      Y4, Y11, Y11
	VEXTRACTI128 $1, Y4, X0
	VSHUFPS      $0x88, X0, X4, X4
	VCVTPS2PD    X4, Y4
	RUNNING256(Y3, Y8, NodeIndex_SumV)
	RUNNING256(Y4, Y9, NodeIndex_SumT)
	VMOVD        16(SI), X5
	VPINSRD      $1, (16+const_NodeSize)(SI), X5, X5
	VPINSRD      $2, (16+2*const_NodeSize)(SI), X5, X5
	VPINSRD      $3, (16+3*const_NodeSize)(SI), X5, X5
	VPSRLD       $16, X5, X5
	VPALIGNR     $12, X10, X5, X6
	VPSUBD       X5, X6, X6
	VPAND        X6, X13, X13
	VMOVDQA      X5, X10
	VPACKUSDW    X5, X5, X5
	VMOVQ        X5, (NodeIndex_Starts+2)(DI)(AX*2)
	ADDQ         $(4*const_NodeSize), SI
	ADDQ         $4, AX
	CMPQ         AX, $const_PageNodes
	JL           four

	VEXTRACTF128 $1, Y12, X0
	VMAXPD       X0, X12, X12
	VPERMILPD    $1, X12, X0
	VMAXSD       X0, X12, X12
	VMOVSD       X12, NodeIndex_Largest(DI)
	VEXTRACTI128 $1, Y11, X0
	VPMAXUW      X0, X11, X11
	VPSHUFD      $0x4e, X11, X0
	VPMAXUW      X0, X11, X11
	VPEXTRW      $2, X11, AX
	MOVW         AX, NodeIndex_Slack(DI)
	VMOVMSKPS    X13, AX
	CMPL         AX, $15
	SETEQ        ret+16(FP)
	VZEROUPPER
	RET
